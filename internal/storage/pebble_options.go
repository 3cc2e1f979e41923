package storage

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// DefaultCacheBytes is the default size of Pebble's block cache. Without cgo the cache is on the Go
// heap, where it costs up to twice its size; the kernel's page cache backs it.
const DefaultCacheBytes = 256 << 20

// pebbleFormat is pinned so that upgrading the library does not change the files.
const pebbleFormat = pebble.FormatValueSeparation

// StoreOptions configures a Store. The zero value selects the defaults.
type StoreOptions struct {
	CacheBytes int64
	// Logger receives Pebble's background errors. If it is nil, they are discarded.
	Logger *slog.Logger
}

// buildPebbleOptions tunes Pebble for large sorted batches of incompressible values and for point
// reads. journal/03-state-store-and-digest.md has the measurements.
func buildPebbleOptions(options StoreOptions, guard *guardedFS) *pebble.Options {
	result := &pebble.Options{
		FS:                 guard,
		Logger:             pebbleLogger{logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)), guard: guard},
		FormatMajorVersion: pebbleFormat,
		CacheSize:          cmp.Or(options.CacheBytes, DefaultCacheBytes),
		// Each batch is flushed at once, so a WAL would only write it twice. A batch that exceeds half
		// of the small memtable is flushed directly, without skip list insertions.
		DisableWAL:                  true,
		MemTableSize:                1 << 20,
		MemTableStopWritesThreshold: 1 << 10,
		L0StopWritesThreshold:       64,
		MaxOpenFiles:                4096,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
	}
	result.TargetFileSizes[0] = 8 << 20
	// Higher levels inherit these settings.
	result.Levels[0] = pebble.LevelOptions{
		FilterPolicy: bloom.FilterPolicy(10),
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	result.Experimental.ReadSamplingMultiplier = -1 // Reads trigger no compaction.
	result.Experimental.EnableColumnarBlocks = func() bool { return true }
	result.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           256,
			MaxBlobReferenceDepth: 100,
			RewriteMinimumAge:     time.Minute,
			TargetGarbageRatio:    0.3,
		}
	}
	return result
}

type pebbleLogger struct {
	logger *slog.Logger
	guard  *guardedFS
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("state store error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return to Pebble.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.guard.blockAfterFailure(classifyFatalError(fmt.Errorf(format, arguments...)))
}
