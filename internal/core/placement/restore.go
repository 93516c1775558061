package placement

// ActionEndRestore lets a cluster that was created for a backup serve clients. It cannot be undone.
const ActionEndRestore Action = "end-restore"

// IsRestoring reports whether the stores may lack parts of the backup for which the cluster was created.
// The initial map has that state and later ones can only end it, so an outdated Map errs on the safe side.
func (m *Map) IsRestoring() bool { return m.BackupID != "" && !m.hasRestoreEnded }
