//! The template's game as a program of its own, as docs/reference/native-rules.md describes it for older worlds.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FILES: &[(&str, &[u8])] = &[
    ("/index.html", include_bytes!("../rules/web/public/index.html")),
    ("/page.js", include_bytes!("../rules/web/public/page.js")),
];

fn main() -> std::process::ExitCode {
    let page = || hollowmere::page::serve(FILES);
    hollowmere::Program { page, ..hollowmere::Program::new(&rules::Rules) }.main()
}
