# Two spellings of a site hid a warning

**Found by** the tester of public use, a model. With the sites `north` and `North `, `mojave genesis` did not warn that one site had 2 of 4 validators.

**Cause.** Sites were compared as bytes.

**Fix.** A hosts file is refused if two sites differ only in case, spaces or punctuation. Merging them was rejected, since two releases would then place the validators of one file differently.

**Cost.** Such a file must be corrected before its next ceremony. Running networks do not read it.

**Test.** `site_spelling_hides_warning` in `tests/bugs`
