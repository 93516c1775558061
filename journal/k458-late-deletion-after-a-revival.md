# K458: a late copy of a deletion deleted a revived store

Status: fixed

**Found** by a test of an interrupted deletion, before the archive's release. `lineal admin delete-store` sends a second copy of a slow request. With an unreachable archive, each copy waited 2 s for its upload and then deleted the store. The second one did so after the command had ended, and after `restore --store` had revived the store.

**Fix.** The last step deletes only a store that is still in the phase that the first step began.

A restore of a store in that phase exited with 0, although the store refused pushes. It now fails and names the remedy. It does not open the store, because the sequencer may hold commits that the phase has discarded, and it does not end the deletion, because its source may lack acknowledged events.

**Test.** `TestInterruptedDeletionShowsInTheStatusAndFailsARestore`.
