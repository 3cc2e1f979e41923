package auditlog

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// These are empty files in the directory of the read log.
const (
	// markedLossesName exists while a stored gap reports every dropped record. A full disk can still delete it.
	markedLossesName = "losses-marked"
	// trackedLossesName distinguishes that deletion from the log of an earlier release.
	trackedLossesName = "losses-tracked"
)

// lossMarker tells the next process that this one has dropped records without storing their gap. It belongs to the
// writer's goroutine.
type lossMarker struct {
	fileSystem   vfs.FS
	path         string
	getCompanies func() []string

	isLoaded, isPresent, isTracked bool
	// reportedCompanies is nil unless an earlier process has left a loss. It has those whose gap is stored.
	reportedCompanies map[string]bool
}

// load must precede the creation of the directory.
func (m *lossMarker) load() {
	if m.isLoaded {
		return
	}
	names, err := m.fileSystem.List(m.path)
	m.isLoaded = true
	m.isPresent, m.isTracked = slices.Contains(names, markedLossesName), slices.Contains(names, trackedLossesName)
	couldCreateNoFile := err == nil && len(names) == 0
	if !m.isPresent && (couldCreateNoFile || m.isTracked) {
		m.reportedCompanies = map[string]bool{}
	}
}

func (m *lossMarker) hasEarlierLoss() bool { return m.reportedCompanies != nil }

// reportEarlierLoss gives every company a gap, because the marker does not say whose records were dropped.
func (m *lossMarker) reportEarlierLoss(segments *Segments) {
	companies, timeNs := m.getCompanies(), uint64(time.Now().UnixNano())
	for _, company := range companies {
		if m.reportedCompanies[company] {
			continue
		}
		gap := Frame{FirstKey: timeNs, LastKey: timeNs, Content: buildGapFrame(Segment{FirstKey: timeNs}, regularRecords)}
		if segments.Append(company, gap) != nil {
			return
		}
		m.reportedCompanies[company] = true
	}
	if len(companies) > 0 {
		m.reportedCompanies = nil
	}
}

// update makes the file match hasUnmarkedLoss. After a failure, the next call tries again.
func (m *lossMarker) update(segments *Segments, hasUnmarkedLoss bool) {
	if m.hasEarlierLoss() {
		m.reportEarlierLoss(segments)
	}
	switch {
	case hasUnmarkedLoss && m.isPresent:
		m.isPresent = diskfile.RemoveIfPresent(m.fileSystem, m.fileSystem.PathJoin(m.path, markedLossesName)) != nil ||
			diskfile.SyncDirectory(m.fileSystem, m.path) != nil
	case !hasUnmarkedLoss && !m.isPresent && !m.hasEarlierLoss() && segments.Sync() == nil: // The gaps must be durable.
		m.isPresent = createMarker(m.fileSystem, m.path, markedLossesName) == nil
	}
	if !m.isTracked {
		m.isTracked = createMarker(m.fileSystem, m.path, trackedLossesName) == nil
	}
}
