# S6: the guide's steps let one cheat destroy a living witness's key

**Fixed.** A command erases a leaver's key, and no step writes through a link in the shared folder.

**How it showed.** One witness nominated a card with the URL `http://a.example/ is retired`. The guide's step for leavers ended at once, and shredded the key of a witness that was signing.
Separately, a symbolic link in `$SHARED` made the guide's `echo … > "$SHARED/$NAME.address"` overwrite `witness.key`. `cp` and `found assemble --out` followed links too.
A link named `x.address` also put the key into `addresses.txt`, where it could become the end of a cheat's URL.

**Cause.** The steps trusted what others write. One searched all of `hollowmere status` for two words, although that prints nominations. The others followed whatever a name in the shared folder led to.

**Fix.** `hollowmere retire` waits, and erases the key only if three things hold: the witness on the admin port runs this very key in this world, its phase is `retired`, and the verified hand-overs in the state folder give the seat to another card.
So the wrong folder in a rotation is refused too. The program writes no JSON file through a link, and refuses an address list that holds a key.
The guide publishes with `cp --remove-destination`, and gathers only plain files.

**Cost.** One more command. `--out` and `--save` no longer take a symbolic link, such as `/dev/stdout`. The guide needs GNU `cp`, as it needed `shred`.

**Attack.** A second reader broke it. Between the acceptance and the switch, `retire` took the admin port's word, so whoever held that port while the witness was down could erase a key that a halted world needed.
It now also wants a certificate of a tick after the key's last, from a public port, so a leaver needs one living URL. A card that is swapped in the shared folder is N10.

**Tests.** In `crates/hollowmere/tests/operators/succession.rs`, all of which run the guide's own text: `no_nomination_makes_a_leaver_erase_its_key_before_it_has_retired`,
`a_rotation_erases_the_old_key_and_never_the_new_one` and `no_link_in_the_shared_folder_makes_an_operator_overwrite_or_copy_its_key`.
The attack's is `no_word_of_the_admin_port_erases_a_key_that_the_old_committee_still_needs`.
