//! The program that operators run: `found`, `witness`, `dev`, `replay` and all the rest.

use hollowmere::{Program, page};

/// With the system's allocator, a witness takes 30 to 50% more processor time.
#[global_allocator]
static ALLOCATOR: hollowmere::memory::Allocator = hollowmere::memory::Allocator;

/// `npm run build` in web/ makes the script.
const PAGE: &[(&str, &[u8])] = &[
    ("/index.html", include_bytes!("../web/index.html")),
    ("/page.js", include_bytes!("../web/dist/page.js")),
];

fn main() -> std::process::ExitCode {
    Program { page: || page::serve(PAGE), ..Program::new(&rules::Rules) }.main()
}
