# A page's folder was served wrongly

**Fixed.** Each file of a folder is served under its own name, and none is cached for good. Found by a tester (model).

**How it showed.** `assets/game.js` was cached for a year, so a reload ran the old script. `/index.html`, and a `.gz` file without a plain twin, gave 404. A folder of links, as Kubernetes makes, passed the start and served nothing.

**Cause.** A folder got the rules of the stock page, whose bundler hashes the names of assets and compresses each file. The check for `index.html` followed a link, which the reading then left out.

**Cost.** A folder's assets are fetched again at each visit. A node whose `index.html` is a link now refuses to start, and says why.

**Test.** `each_file_of_a_folder_is_served_and_none_is_cached_for_good` in `crates/hollowmere/src/page.rs`. Seen failing without the fix.
