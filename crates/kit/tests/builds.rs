//! A module depends on the source alone, whatever was built in that folder before.

use hollowmere_kit::Project;
use std::{fs, path::PathBuf, time::SystemTime};
use tempfile::TempDir;

/// A workspace of two games, whose libraries have one name, as in all that the template makes.
struct Studio(TempDir);

impl Studio {
    fn new() -> Self {
        let studio = Self(tempfile::tempdir().unwrap());
        studio.write("Cargo.toml", "[workspace]\nresolver = '3'\nmembers = ['orchard', 'meadow']");
        studio.write("words/Cargo.toml", "package = { name = 'words', edition = '2024' }");
        studio.write_words("in spring");
        for game in ["orchard", "meadow"] {
            studio.write_manifest(game, "0.1.0", "1.96.0");
            studio.write_rules(game, game);
        }
        studio
    }

    /// With an old time of change, as after `mv`, `cp -p` or unpacking an archive.
    fn write(&self, file: &str, text: &str) {
        let path = self.path(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, text).unwrap();
        fs::File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }

    fn write_manifest(&self, game: &str, version: &str, rust: &str) {
        let manifest = format!(
            "package = {{ name = '{game}', version = '{version}', edition = '2024', metadata.hollowmere.rust = '{rust}' }}
            lib.name = 'rules'
            dependencies.words.path = '../words'"
        );
        self.write(&format!("{game}/Cargo.toml"), &manifest);
    }

    fn write_rules(&self, game: &str, name: &str) {
        let rules = format!(
            "const NAME: &str = concat!({name:?}, ' ', env!(\"CARGO_PKG_VERSION\"));
            #[unsafe(no_mangle)]
            pub fn name(is_own: bool) -> *const u8 {{ if is_own {{ NAME }} else {{ words::WORDS }}.as_ptr() }}"
        );
        self.write(&format!("{game}/src/lib.rs"), &rules);
    }

    fn write_words(&self, words: &str) {
        self.write("words/src/lib.rs", &format!("pub const WORDS: &str = {words:?};"));
    }

    fn path(&self, file: &str) -> PathBuf {
        self.0.path().join("studio").join(file)
    }

    #[track_caller]
    fn assert_builds(&self, game: &str, text: &str) {
        let module = fs::read(Project::open(&self.path(game)).unwrap().build().unwrap()).unwrap();
        assert!(String::from_utf8_lossy(&module).contains(text), "{game} lacks {text:?}");
    }
}

#[test]
fn a_return_to_an_earlier_version_builds_that_version() {
    let studio = Studio::new();
    for version in ["0.1.0", "0.2.0", "0.1.0"] {
        studio.write_manifest("orchard", version, "1.96.0");
        studio.assert_builds("orchard", &format!("orchard {version}"));
    }
}

#[test]
fn two_games_of_one_workspace_each_get_their_own_module_also_at_once() {
    let studio = &Studio::new();
    for game in ["orchard", "meadow", "orchard"] {
        studio.assert_builds(game, &format!("{game} 0.1.0"));
    }
    std::thread::scope(|scope| {
        for game in ["orchard", "meadow"] {
            scope.spawn(move || studio.assert_builds(game, &format!("{game} 0.1.0")));
        }
    });
}

#[test]
fn a_file_that_is_put_back_with_its_old_time_is_built_also_in_a_dependency() {
    let studio = Studio::new();
    studio.assert_builds("orchard", "in spring");
    studio.write_words("in autumn");
    studio.assert_builds("orchard", "in autumn");
    studio.write_rules("orchard", "grove");
    studio.assert_builds("orchard", "grove 0.1.0");
}

#[test]
fn a_compiler_that_is_pinned_by_two_numbers_is_refused_before_anything_is_installed() {
    let studio = Studio::new();
    studio.write_manifest("orchard", "0.1.0", "1.96");
    let error = Project::open(&studio.path("orchard")).err().unwrap().to_string();
    assert!(error.contains("pins no compiler by all three numbers"), "{error}");
}

#[test]
fn an_edit_of_a_vendored_package_is_built() {
    let studio = Studio::new();
    let sources = "source.crates-io.replace-with = 'own'\nsource.own.directory = 'vendor'";
    studio.write(".cargo/config.toml", sources);
    studio.write("vendor/sayings/Cargo.toml", "package = { name = 'sayings', version = '1.0.0' }");
    studio.write("vendor/sayings/.cargo-checksum.json", r#"{"files": {}}"#);
    let manifest = fs::read_to_string(studio.path("orchard/Cargo.toml")).unwrap();
    studio.write(
        "orchard/Cargo.toml",
        &manifest.replace(".path = '../words'", " = { package = 'sayings', version = '1' }"),
    );
    for words in ["in summer", "in winter"] {
        studio.write("vendor/sayings/src/lib.rs", &format!("pub const WORDS: &str = {words:?};"));
        studio.assert_builds("orchard", words);
    }
}

#[test]
fn a_setting_outside_the_project_that_would_change_the_module_is_refused() {
    let studio = Studio::new();
    studio.write("../.cargo/config.toml", "profile.release.debug = true");
    studio.assert_builds("orchard", "orchard 0.1.0");
    studio.write("../.cargo/config.toml", "profile.release.package.'*'.opt-level = 2");
    let error = Project::open(&studio.path("orchard")).unwrap().build().unwrap_err().to_string();
    assert!(error.contains("config.toml: `profile.release.package` would give"), "{error}");
}
