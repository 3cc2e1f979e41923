package history

import (
	"encoding/gob"
	"fmt"
	"iter"
	"math"
	"os"
	"slices"
	"time"
)

// FinalHorizonNs is the horizon of a file's last segment.
const FinalHorizonNs = math.MaxInt64

// SegmentWriter appends segments to a file, in the encoding of package gob.
type SegmentWriter struct {
	file    *os.File
	encoder *gob.Encoder
}

// CreateSegmentFile creates or truncates the file at path.
func CreateSegmentFile(path string) (*SegmentWriter, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &SegmentWriter{file, gob.NewEncoder(file)}, nil
}

// WriteSegment appends segment.
func (w *SegmentWriter) WriteSegment(segment *Segment) error { return w.encoder.Encode(segment) }

// Close closes the file.
func (w *SegmentWriter) Close() error { return w.file.Close() }

// MergeSegmentFiles iterates over segments that each combine about stepDuration of all files. Events of one
// file keep their order. An error, such as that of a file without its last segment, is the last element.
func MergeSegmentFiles(paths []string, stepDuration time.Duration) iter.Seq2[*Segment, error] {
	return func(yield func(*Segment, error) bool) {
		decoders, horizons := make([]*gob.Decoder, len(paths)), make([]int64, len(paths))
		for index, path := range paths {
			file, err := os.Open(path)
			if err != nil {
				yield(nil, err)
				return
			}
			defer file.Close()
			decoders[index] = gob.NewDecoder(file)
		}
		for horizonNs := int64(0); horizonNs != FinalHorizonNs; {
			merged := &Segment{}
			for index, decoder := range decoders {
				for horizons[index] != FinalHorizonNs && horizons[index]-horizonNs < stepDuration.Nanoseconds() {
					var next Segment
					if err := decoder.Decode(&next); err != nil {
						yield(nil, fmt.Errorf("%s is incomplete or invalid: %w", paths[index], err))
						return
					}
					horizons[index] = next.HorizonNs
					merged.appendSegment(&next)
				}
			}
			horizonNs = slices.Min(horizons)
			merged.HorizonNs = horizonNs
			if !yield(merged, nil) {
				return
			}
		}
	}
}

func (s *Segment) appendSegment(next *Segment) {
	s.Operations = append(s.Operations, next.Operations...)
	s.Timings = append(s.Timings, next.Timings...)
	s.WatchEvents = append(s.WatchEvents, next.WatchEvents...)
	s.AccessEvents = append(s.AccessEvents, next.AccessEvents...)
}
