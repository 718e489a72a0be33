# On a slow link, a state sync never finished while an archiver ran

**Found by** the tester of the fixes to backup and restore.

**Symptom.** A validator with an empty disk and a link of 400 kbit/s abandoned each download after 10 s, although its committee was healthy.

**Cause.** The [timeout for survivors](syncing-survivor-lost-a-block.md) is fixed, and only a complete chunk counted as progress. The chunks of all sources share the link.

**Fix.** Bytes of an incomplete frame count too, if they are from a source whose reply is awaited and whose last reply was no refusal. They count only while 2f+1 members are connected,
so a slow download of a survivor still ends within step 1 of a restore.

**Cost.** With fewer connected members, such a link finishes its download only once they return, or while no archiver runs. With 2f+1, a faulty source can delay the timeout by sending slowly.

**Tests.** `download_is_not_abandoned_while_a_reply_arrives_slowly`, `other_traffic_of_a_survivor_does_not_prolong_a_stalled_download`, `partial_frame_is_reported_until_it_is_complete`,
`partial_frame_is_progress_of_a_download_only_while_2f_plus_1_members_are_connected`.
