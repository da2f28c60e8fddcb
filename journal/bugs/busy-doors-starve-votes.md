# Players at full doors kept votes out

- **Found by** independent tests of the votes and of cold keys.
- **It showed** with 3,000 actions a second against a cap of 1,000: 7 of 10 votes expired, a removal waited 57 ticks for its consents, and a witness never called off a thief's cold key.
- **Cause.** A vote costs 8 units, and waited among players' actions in a queue that serves the lightest first and drops the heaviest. The witness's own actions were dropped if the lane was full at that moment, as it nearly always was.
- **Fix.** A seat's actions get a lane's new room before players do. The gateway queues those under reserved ids apart, and serves them first. The lane holds the witness's four newest own actions until it has room.
- **Cost.** Cheating seats or forgers can take a quarter of the room and of the signature checks that players want, or one vote's if that is more, and fill a second bounded queue. No lane passes its share.
  Forged votes compete with true ones, fairly by network and address.
- **Tests.** `votes_pass_a_crowd_of_players_…` in `gateway/tests/door.rs`, and `the_witnesss_newest_own_actions_…` in `ordering/src/lanes/door.rs`.
