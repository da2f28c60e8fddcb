//! Lists the files of the built page, so that the program carries them. Needs no Node: without
//! `web/dist` the list is empty, and the program says how to build the page instead.

use std::{env, fs, path::Path};

fn main() {
    let page =
        std::path::absolute("../../web/dist").expect("cargo runs this in the crate's folder");
    // Cargo builds again every time if it is told to watch a folder that is not there.
    let _ = fs::create_dir_all(&page);
    println!("cargo::rerun-if-changed=../../web/dist");
    let mut list = String::new();
    add(&page, "", &mut list);
    let out = Path::new(&env::var("OUT_DIR").expect("cargo sets it")).join("page.rs");
    fs::write(out, format!("&[{list}]")).expect("the target folder is writable");
}

fn add(folder: &Path, route: &str, list: &mut String) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let (path, route) = (entry.path(), format!("{route}/{}", entry.file_name().display()));
        if path.is_dir() {
            add(&path, &route, list);
        } else {
            *list += &format!("({route:?}, include_bytes!({path:?})),");
        }
    }
}
