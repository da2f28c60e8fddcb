//! What witnesses and relays warned of in a run. Nobody reads the logs of 64 machines.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// How often each message was logged as a warning or an error, without its fields and numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Warnings(pub BTreeMap<String, u64>);

impl Warnings {
    /// Whole lines, each of the form `TIME LEVEL TARGET: MESSAGE FIELD=VALUE`.
    pub fn read(&mut self, log: &[u8]) {
        for message in String::from_utf8_lossy(log).lines().filter_map(message_of) {
            *self.0.entry(message).or_default() += 1;
        }
    }

    pub fn has(&self, words: &str) -> bool {
        self.0.keys().any(|message| message.contains(words))
    }
}

fn message_of(line: &str) -> Option<String> {
    let mut words = line.split_whitespace().skip(1);
    words.next().filter(|level| matches!(*level, "WARN" | "ERROR"))?;
    let message = words.skip(1).take_while(|word| !word.contains('='));
    let plain = |word| if str::contains(word, |it: char| it.is_ascii_digit()) { "N" } else { word };
    Some(Vec::from_iter(message.map(plain)).join(" "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_that_differ_only_in_numbers_and_fields_are_counted_together() {
        let mut warnings = Warnings::default();
        warnings.read(
            b"2027-01-10T21:00:00Z  INFO hollowmere_witness: now Signing tick=3\n\
              2027-01-10T21:00:01Z ERROR hollowmere_witness: no end in 61 s: it hangs error=no room\n\
              2027-01-10T21:00:02Z  WARN hollowmere_witness: no end in 9 s: it hangs tick=4\n",
        );
        assert_eq!(warnings.0, [("no end in N s: it hangs".into(), 2)].into());
    }
}
