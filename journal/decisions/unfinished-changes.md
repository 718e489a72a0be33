# Unfinished changes

A change that is written but fails a test is listed here, with its range of commits in the history. There is none at present.
