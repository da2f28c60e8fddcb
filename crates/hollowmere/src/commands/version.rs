//! `hollowmere version`

pub fn run() -> anyhow::Result<()> {
    println!("hollowmere {}", env!("CARGO_PKG_VERSION"));
    Ok(())
}
