//! Files as people save them, and other programs' files beside ours.

use std::fs;

use rustix::process::Signal;

use crate::{
    founded,
    guide::{Person, step},
    signs_on, start,
};

#[tokio::test]
async fn files_from_other_editors_and_a_mounted_key_read_like_clean_ones() {
    let (_home, mut operators) = founded().await;
    let utf16: fn(String) -> Vec<u8> =
        |text| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (operator, encode) in operators.iter().zip([String::into_bytes, utf16]) {
        for name in ["witness.key", "hollowmere.toml", "founding.json", "addresses.txt"] {
            let path = operator.folder.join(name);
            let text = fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
            fs::write(path, encode(format!("\u{feff}{text}"))).unwrap();
        }
    }
    // The guide joins everybody's file into one list, so a mark can stand before any line.
    operators[2].run(r"sed -i 's/^/\xef\xbb\xbf/; s/$/  # since May/' addresses.txt").await;
    operators[3].run("chmod 444 witness.key").await;
    operators[3].is_refused("hollowmere witness", "mount it with mode 0440").await;
    operators[3].run("chmod 440 witness.key").await;
    start(&mut operators, step("run")).await;

    let ada = &operators[0];
    ada.run(r#"sed -i '1s/^/\xef\xbb\xbf/' "$SHARED"/*.card.json"#).await;
    ada.run(step("assemble")).await;
    let latin1 = r"printf '# caf\xe9' > old.toml; hollowmere status --config old.toml";
    ada.is_refused(latin1, "old.toml: it is not text in UTF-8").await;
}

#[tokio::test]
async fn a_setting_that_would_be_misread_is_refused_with_its_cause() {
    let home = tempfile::tempdir().unwrap();
    let ada = Person::new(home.path(), "ada");
    for (setting, cause) in [
        ("log_folder = '~/log'", "not expanded"),
        ("state_folder = '${DATA}/state'", "not expanded"),
        ("archive = ' /mnt/archive'", "quotes or spaces"),
        ("archive = 's3:/bucket/world'", "s3://BUCKET/PREFIX"),
        ("connections_per_address = 0", "`connections_per_address` is 0"),
        ("indexes = ['localhost:7601']", "in `indexes`"),
        ("follow = ['http://localhost/#play']", "in `follow`"),
    ] {
        fs::write(ada.folder.join("hollowmere.toml"), setting).unwrap();
        ada.is_refused("hollowmere witness", cause).await;
    }
    ada.run("ln -sf unmounted/hollowmere.toml .").await;
    ada.is_refused("hollowmere witness", "cannot read the configuration").await;
    ada.is_refused("hollowmere version --log-filter warning", "none of error, warn").await;
    ada.run("HOLLOWMERE_LOG_JSON=1 HOLLOWMERE_LOG_FILTER='WARN, hyper=off' hollowmere version")
        .await;
}

#[tokio::test]
async fn foreign_files_in_every_folder_stop_nobody_and_none_is_lost() {
    let (_home, mut operators) = founded().await;
    start(&mut operators, step("run")).await;
    let ada = &mut operators[0];
    ada.stop(Signal::TERM).await;
    ada.run(
        r#"for folder in $(find data -type d); do
            echo stray | tee "$folder"/{.0000000000000001.Xq3a9Z,.DS_Store,'my notes.txt'}
            mkdir "$folder/@eaDir" && echo stray > "$folder/@eaDir/thumbnail"
            ln -s nowhere "$folder/latest"
        done
        for file in data/log/files/lanes/0*; do echo stray > "$file.bak"; done"#,
    )
    .await;
    let count = "grep -rlx stray data 2> /dev/null | wc -l";
    let before = ada.run(count).await;
    ada.start(step("run"));
    signs_on(ada).await;
    assert_eq!(ada.run(count).await, before);
    assert!(ada.log().contains("lanes/.DS_Store is no part of the log, and was moved"));
    assert!(!ada.log().contains("afresh"));

    // Setting this one aside would lose votes.
    ada.stop(Signal::TERM).await;
    ada.run("gzip data/log/files/lanes/0*").await;
    ada.is_refused("hollowmere witness", ".gz stands where the log would have").await;
    ada.is_refused("hollowmere doctor", ".gz stands where the log would have").await;
}
