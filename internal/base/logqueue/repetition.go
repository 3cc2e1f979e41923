package logqueue

import (
	"context"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/time/rate"
)

const (
	repetitionBurst    = 50
	repetitionInterval = time.Second
	// maxMessageCount bounds the messages with a limit of their own. Further ones share one.
	maxMessageCount = 1024
)

// repetitionHandler is the slog.Handler of LimitRepetitions. Derived handlers share its limits.
type repetitionHandler struct {
	slog.Handler
	limits *messageLimits
}

type messageLimits struct {
	mutex     sync.Mutex
	byMessage map[string]*messageLimit
}

type messageLimit struct {
	limiter         *rate.Limiter
	suppressedCount int
}

// LimitRepetitions returns a handler that rate-limits each warning and error by its message, and adds the count of
// suppressed records to the next one. Lower levels are not limited, because they record completed work.
func LimitRepetitions(handler slog.Handler) slog.Handler {
	return repetitionHandler{handler, &messageLimits{byMessage: map[string]*messageLimit{}}}
}

func (h repetitionHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return repetitionHandler{h.Handler.WithAttrs(attributes), h.limits}
}

func (h repetitionHandler) WithGroup(name string) slog.Handler {
	return repetitionHandler{h.Handler.WithGroup(name), h.limits}
}

func (h repetitionHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelWarn {
		isAllowed, suppressedCount := h.limits.admitMessage(record.Message)
		if !isAllowed {
			return nil
		}
		if suppressedCount > 0 {
			record = record.Clone()
			record.AddAttrs(slog.Int("suppressed_count", suppressedCount))
		}
	}
	return h.Handler.Handle(ctx, record)
}

// admitMessage ignores digits, because libraries put addresses and ports into their messages.
func (l *messageLimits) admitMessage(message string) (isAllowed bool, suppressedCount int) {
	key := strings.Join(strings.FieldsFunc(message, unicode.IsDigit), "")
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byMessage[key] == nil && len(l.byMessage) >= maxMessageCount {
		maps.DeleteFunc(l.byMessage, func(_ string, limit *messageLimit) bool {
			return limit.limiter.Tokens() >= repetitionBurst
		})
		if len(l.byMessage) >= maxMessageCount {
			key = ""
		}
	}
	limit := l.byMessage[key]
	if limit == nil {
		limit = &messageLimit{limiter: rate.NewLimiter(rate.Every(repetitionInterval), repetitionBurst)}
		l.byMessage[key] = limit
	}
	if !limit.limiter.Allow() {
		limit.suppressedCount++
		return false, 0
	}
	suppressedCount, limit.suppressedCount = limit.suppressedCount, 0
	return true, suppressedCount
}
