//! A witness has once run on a bare mount point, so its own disk hides folders that agree with each other.

use super::{
    swapped::{Folders, KeyFolder, lose_log_folder, missing, town, untagged, write_notes},
    *,
};

const BOTH: [Source; 2] = [Source::State, Source::Archive];

/// One key, and two sets of empty folders for it.
fn machine() -> (Arc<Mutex<KeyFolder>>, [Folders; 2]) {
    let own = Folders::empty();
    (own.key.clone(), [own.others(), own])
}

async fn mount_log_folder(context: &deterministic::Context, tag: u64) {
    notes::TAG.set(context, Some(tag)).await.unwrap();
}

fn passes(disks: &Disks) -> bool {
    missing(disks).is_empty() && untagged(disks).is_empty()
}

#[test]
fn a_mount_point_that_was_once_used_does_not_pass_beside_a_wiped_log() {
    deterministic::Runner::default().start(async |context| {
        let (town, (_, [own, beneath])) = (town(), machine());
        beneath.take_part(&context, &town).await;
        own.take_part(&context, &town).await;
        lose_log_folder(&context).await;
        for _restart in 0..2 {
            assert_eq!(untagged(&beneath.start(&context, &town).await), BOTH, "the old tag passes");
        }
        assert!(passes(&own.start(&context, &town).await));
    });
}

#[test]
fn nor_does_one_that_has_a_log_of_its_own() {
    deterministic::Runner::default().start(async |context| {
        let (town, (key, [own, beneath])) = (town(), machine());
        own.take_part(&context, &town).await;
        let own_tag = key.lock().tag.unwrap();
        lose_log_folder(&context).await;
        beneath.take_part(&context, &town).await;
        let tag_beneath = key.lock().tag.unwrap();
        mount_log_folder(&context, own_tag).await;
        own.take_part(&context, &town).await;

        mount_log_folder(&context, tag_beneath).await;
        for _restart in 0..2 {
            let disks = beneath.start(&context, &town).await;
            assert_eq!(missing(&disks), BOTH, "the old tag passes");
            assert!(disks.elsewhere().borrow().is_unread, "a vouch for the old log would count");
        }
        mount_log_folder(&context, own_tag).await;
        assert!(passes(&own.start(&context, &town).await));
    });
}

#[test]
fn a_key_without_a_tag_lets_no_folder_pass_and_holds_up_no_vouch() {
    deterministic::Runner::default().start(async |context| {
        let (town, (key, [own, _])) = (town(), machine());
        key.lock().is_read_only = true;
        for _restart in 0..3 {
            let disks = own.start(&context, &town).await;
            assert_eq!(untagged(&disks), BOTH);
            assert!(!disks.elsewhere().borrow().is_unread);
            disks.give_up(BOTH.into());
            assert!(disks.write_stamps(&mut context.child("notes")).await.is_err());
            assert!(passes(&disks));
            assert_eq!(
                stamps::read(&context, &disks.config, Source::Archive).await.unwrap().tags.len(),
                1
            );
        }
        key.lock().is_read_only = false;
        own.start(&context, &town).await;
        assert_eq!(key.lock().tag, None, "a mere start has made these the true folders");
        own.take_part(&context, &town).await;
        assert!(passes(&own.start(&context, &town).await));
    });
}

#[test]
fn a_damaged_tag_beside_the_key_names_no_folder_until_the_operator_has_answered() {
    deterministic::Runner::default().start(async |context| {
        let (town, (key, [own, _])) = (town(), machine());
        own.take_part(&context, &town).await;
        key.lock().is_damaged = true;
        let disks = own.start(&context, &town).await;
        assert_eq!(missing(&disks), BOTH);
        disks.give_up(BOTH.into());
        write_notes(&context, &disks).await;
        assert!(passes(&own.start(&context, &town).await));
    });
}
