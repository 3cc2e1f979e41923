package replica

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Peers and clients can cause log records at any rate, so each message has a token bucket.
const (
	infoLogInterval    = time.Second
	infoLogBurst       = 20
	warningLogInterval = 10 * time.Second
	warningLogBurst    = 3
)

type logLimit struct {
	limiter         *rate.Limiter
	suppressedCount int
}

// monitor counts and logs events for operators. Counter names and log messages come from a
// fixed set, never from a message's content, which bounds both maps.
type monitor struct {
	// logger must not block, because the node loop calls it; see package logqueue.
	logger    *slog.Logger
	members   *memberTracker
	startTime time.Time

	handshakeCount        atomic.Uint64
	clientConnectionCount atomic.Int64
	// diskFullTimeNs is when a write of the WAL, a key or the audit spool last found no space.
	diskFullTimeNs atomic.Int64
	instruments

	mutex     sync.Mutex
	counters  map[string]uint64
	logLimits map[string]*logLimit
}

var refusalCounterNames = func() map[wire.RefusalReason]string {
	names := map[wire.RefusalReason]string{}
	for reason, name := range wire.RefusalReason_name {
		names[wire.RefusalReason(reason)] = "refused." + strings.ToLower(strings.TrimPrefix(name, "REFUSAL_REASON_"))
	}
	return names
}()

func newMonitor(logger *slog.Logger, members *memberTracker) *monitor {
	return &monitor{
		logger:      logger,
		members:     members,
		startTime:   time.Now(),
		counters:    map[string]uint64{},
		logLimits:   map[string]*logLimit{},
		instruments: newInstruments(),
	}
}

func (m *monitor) incrementCounter(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.counters[name]++
}

func (m *monitor) copyCounters() map[string]uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.counters)
}

func (m *monitor) recordNotices(notices []node.Notice) {
	for _, notice := range notices {
		m.incrementCounter("notice." + string(notice.Kind))
		level := slog.LevelInfo
		switch notice.Kind {
		case node.NoticeMessageRejected:
			m.incrementCounter("rejected." + notice.Rule)
			level = slog.LevelWarn
		case node.NoticePrimarySuspected:
			m.incrementCounter("suspected." + notice.Rule)
		case node.NoticeEquivocation, node.NoticeRecoveryStarted, node.NoticeStateDamaged, node.NoticeLogSpillFailed:
			level = slog.LevelWarn
		case node.NoticeCheckpointSaved:
			level = slog.LevelDebug
		}
		attributes := []any{"member", m.members.getName(notice.Member)}
		if notice.Rule != "" {
			attributes = append(attributes, "rule", notice.Rule)
		}
		m.logLimited(level, strings.ReplaceAll(string(notice.Kind), "_", " "), append(attributes, "detail", notice.Detail)...)
	}
}

// recordRejection records a peer's message that did not reach the node.
func (m *monitor) recordRejection(rule, sender string, cause error) {
	m.incrementCounter("rejected." + rule)
	m.logWarning("message rejected", "sender", sender, "rule", rule, "error", cause)
}

func (m *monitor) recordRefusal(reason wire.RefusalReason, cause error) {
	m.incrementCounter(refusalCounterNames[reason])
	if reason == wire.RefusalReason_REFUSAL_REASON_INTERNAL_ERROR {
		m.logWarning("a client request failed", "error", cause)
	}
}

// recordDiskFailure records a failed write to the data directory that will be repeated.
func (m *monitor) recordDiskFailure(message string, cause error) {
	if errors.Is(cause, diskfile.ErrDiskFull) || diskfile.IsDiskFull(cause) {
		m.incrementCounter("disk.full")
		m.diskFullTimeNs.Store(time.Now().UnixNano())
	}
	m.logWarning(message, "error", cause)
}

func (m *monitor) recordFailedHandshake(cause error) {
	m.incrementCounter("tls.failed_handshakes")
	m.logLimited(slog.LevelDebug, "TLS handshake failed", "error", cause)
}

func (m *monitor) logWarning(message string, attributes ...any) {
	m.logLimited(slog.LevelWarn, message, attributes...)
}

func (m *monitor) logLimited(level slog.Level, message string, attributes ...any) {
	if !m.logger.Enabled(context.Background(), level) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	limit := m.logLimits[message]
	if limit == nil {
		limit = &logLimit{limiter: rate.NewLimiter(rate.Every(infoLogInterval), infoLogBurst)}
		if level >= slog.LevelWarn {
			limit.limiter = rate.NewLimiter(rate.Every(warningLogInterval), warningLogBurst)
		}
		m.logLimits[message] = limit
	}
	if !limit.limiter.Allow() {
		limit.suppressedCount++
		return
	}
	record := slog.NewRecord(time.Now(), level, message, 0)
	record.Add(attributes...)
	if limit.suppressedCount > 0 {
		record.Add("suppressed_count", limit.suppressedCount)
		limit.suppressedCount = 0
	}
	_ = m.logger.Handler().Handle(context.Background(), record) // A failed log has nowhere to be reported.
}
