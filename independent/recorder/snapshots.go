package recorder

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/independent/history"
)

const (
	snapshotPrefix = namespace + "/snapshot/"
	// snapshotKeyCount makes a snapshot need two pages of names and several multi-gets.
	snapshotKeyCount = 1600
	snapshotInterval = 500 * time.Millisecond
)

// buildSnapshotSteps returns one delete and seven puts of valueDigest, on keys that are evenly spaced.
func buildSnapshotSteps(valueDigest string, random *rand.Rand) []history.Step {
	const stepCount = 8
	steps, offset := make([]history.Step, stepCount), random.IntN(snapshotKeyCount/stepCount)
	for index := range steps {
		steps[index] = history.Step{Key: fmt.Sprint(snapshotPrefix, offset+index*snapshotKeyCount/stepCount), Value: valueDigest}
	}
	steps[random.IntN(stepCount)].Value = ""
	return steps
}

// runSnapshots reads snapshotPrefix until ctx ends. Every second call updates the previous result.
func (r *recorder) runSnapshots(ctx context.Context, reader *actor) {
	var options client.SnapshotOptions
	steps := map[string]history.Step{}
	for sleepUnlessDone(ctx, snapshotInterval) {
		requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		event := r.startEvent(requestContext, history.KindSnapshot, reader, "")
		snapshot, err := reader.session.ReadSnapshot(requestContext, snapshotPrefix, options)
		cancel()
		event.Target, event.Position.Sequence = snapshotPrefix, snapshot.Sequence
		for key, secret := range snapshot.Secrets {
			steps[key] = history.Step{Key: key, Version: secret.Version, Value: computeValueDigest(secret.Value)}
		}
		for _, key := range snapshot.RemovedKeys {
			delete(steps, key)
		}
		if err == nil {
			event.Steps = slices.Collect(maps.Values(steps))
		}
		r.record(event, err, nil)
		if err == nil && options.FromSequence == 0 {
			options.FromSequence = snapshot.Sequence + 1
		} else {
			options.FromSequence = 0
			clear(steps)
		}
	}
}
