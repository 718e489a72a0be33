# The dashboard's test lost its hover

`test_dashboard_shows_load_verdicts_liars_and_conservation` failed once in CI: no bucket was selected after it had hovered over the heat map.

The panels above the map change their height while the load ends. The map then moves away from the pointer, which rightly clears the selection. A shift of 40 pixels after the hover reproduced that.

The test now repeats the hover until the same text appears.
