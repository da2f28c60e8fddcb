//! The tables make sense, and their copies for the page and for `docs/reference/rules.md` are up to date.
//! After a deliberate change, write those again with `UPDATE_VECTORS=1`.

use crate::*;
use serde_json::{Value, json};
use std::{env, fs, path::Path};

const DOCS_MARK: &str = "<!-- The rest is written from crates/rules/src/tables.rs. -->\n";

/// Each table's name, and its rows under their names.
fn tables() -> [(&'static str, Vec<(String, Value)>); 6] {
    macro_rules! rows {
        ($table:ident) => {
            $table::ALL.map(|it| (json!(it).as_str().unwrap().into(), json!(it.row()))).into()
        };
    }
    [
        ("items", rows!(Good)),
        ("recipes", rows!(Recipe)),
        ("resources", rows!(ResourceKind)),
        ("creatures", rows!(CreatureKind)),
        ("regions", rows!(Region)),
        ("quests", rows!(Quest)),
    ]
}

fn pin(path: &str, made: impl FnOnce(&str) -> String) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path);
    let committed = fs::read_to_string(&path).unwrap_or_default();
    let made = made(&committed);
    match env::var_os("UPDATE_VECTORS") {
        Some(_) => fs::write(path, made).unwrap(),
        None => assert!(made == committed, "{path:?} differs from the tables"),
    }
}

#[test]
fn the_page_has_the_tables_of_the_rules() {
    let mut text = String::from(
        "// Written from crates/rules/src/tables.rs, which explains each column. Do not edit it, but run\n\
         // UPDATE_VECTORS=1 cargo test -p hollowmere-rules tables\n",
    );
    text += "\n/** The newest version of the rules that this library knows. */\n";
    text += &format!("export const RULES_VERSION = {VERSION_MODULE};\n");
    for (table, rows) in tables() {
        let rows = String::from_iter(rows.iter().map(|(name, row)| format!("  {name}: {row},\n")));
        text += &format!("\nexport const {} = {{\n{rows}}} as const;\n", table.to_uppercase());
    }
    pin("web/src/client/rules/content.ts", |_| text);
}

#[test]
fn the_python_client_has_the_tables_of_the_rules() {
    let mut text = String::from(
        "# Written from crates/rules/src/tables.rs, which explains each column. Do not edit it, but run\n\
         # UPDATE_VECTORS=1 cargo test -p hollowmere-rules tables\n\n\
         from typing import Any, Literal\n",
    );
    let kinds = ["Good", "Recipe", "ResourceKind", "CreatureKind", "Region", "Quest"];
    for (kind, (table, rows)) in kinds.into_iter().zip(tables()) {
        let names = Vec::from_iter(rows.iter().map(|(name, _)| name));
        let rows =
            String::from_iter(rows.iter().map(|(name, row)| format!("    {name:?}: {row},\n")));
        let (table, rows) = (table.to_uppercase(), rows.replace(":null", ":None"));
        text += &format!("\n{kind} = Literal{names:?}\n");
        text += &format!("{table}: dict[{kind}, dict[str, Any]] = {{\n{rows}}}\n");
    }
    pin("python/hollowmere/game/tables.py", |_| text);
}

#[test]
fn the_specification_has_the_tables_of_the_rules() {
    fn cell(value: &Value) -> String {
        match value {
            Value::Null => String::new(),
            Value::String(text) => text.clone(),
            Value::Array(items) => Vec::from_iter(items.iter().map(cell)).join(", "),
            Value::Object(goal) if goal.contains_key("type") => {
                format!("{} {}", cell(&value["type"]), cell(&value["of"]))
            }
            Value::Object(fields) => {
                let field = |(name, value)| format!("{name} {}", cell(value));
                Vec::from_iter(fields.iter().map(field)).join(", ")
            }
            other => other.to_string(),
        }
    }
    let mut text = String::new();
    for (table, rows) in tables() {
        let is_rule = |column: &&str| !["title", "text", "colour"].contains(column);
        let columns = rows[0].1.as_object().unwrap().keys().map(String::as_str);
        let columns = Vec::from_iter(columns.filter(is_rule));
        text += &format!("\n### Table of {table}\n\n| Tag | {} |\n", columns.join(" | "));
        text += &format!("|{}\n", " --- |".repeat(columns.len() + 1));
        for (tag, (name, row)) in rows.iter().enumerate() {
            let cells = Vec::from_iter(columns.iter().map(|column| cell(&row[column])));
            text += &format!("| {tag} {name} | {} |\n", cells.join(" | "));
        }
    }
    pin("docs/reference/rules.md", |old| {
        [old.split(DOCS_MARK).next().unwrap(), DOCS_MARK, &text].concat()
    });
}

#[test]
fn rows_are_only_appended_and_name_nothing_newer_than_themselves() {
    for (table, rows) in tables() {
        let versions = Vec::from_iter(rows.iter().map(|(_, row)| row["since"].as_u64().unwrap()));
        assert!(versions.is_sorted() && versions.last() <= Some(&VERSION_MODULE.into()), "{table}");
    }
    for recipe in Recipe::ALL.map(Recipe::row) {
        let mut goods = recipe.takes.iter().map(|&(good, _)| good).chain([recipe.makes]);
        assert!(goods.all(|good| good.row().since <= recipe.since), "{recipe:?}");
        assert!(recipe.takes.is_sorted_by(|a, b| a.0 < b.0), "{recipe:?} names a good twice");
    }
}

#[test]
fn goods_have_one_encoding_which_names_only_what_is_held() {
    let vault = |goods: &[u8]| Page::decode(&[&[0], goods, &[0; 8]].concat()).map(|page| page.kind);
    let entry = |good: Good, amount: u64| [&[good as u8][..], &amount.to_le_bytes()].concat();
    let two = |first, second| vault(&[vec![2], first, second].concat());
    let goods = Goods::of(&[(Good::Coin, 7), (Good::Ore, 1)]);
    assert_eq!(two(entry(Good::Coin, 7), entry(Good::Ore, 1)), Some(PageKind::Vault(goods)));
    assert_eq!(two(entry(Good::Ore, 1), entry(Good::Coin, 7)), None);
    assert_eq!(two(entry(Good::Ore, 1), entry(Good::Ore, 1)), None);
    assert_eq!(two(entry(Good::Coin, 7), entry(Good::Ore, 0)), None);
}
