# Unfinished changes

These changes are written, but each has a failing test or has not passed the full test suite. Their commits are in the history and not in the tree.
Apply one with `git cherry-pick RANGE`, and regenerate the unreleased fixtures. A merge has no effect.

| Change | Range | Why it is not in the tree |
|---|---|---|

## A drill on the production archive

The archiver and the validators ignore a restore that `genesis.json` lacks. By a reading of the code, `archive snapshot`, `archive verify` and the direct reads of
`indexer --archive` still fail on it. That has not been run, and has no test.
