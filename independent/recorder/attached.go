package recorder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/independent/history"
)

const (
	removalInterval = 25 * time.Second
	statusInterval  = 250 * time.Millisecond
)

// RunAttached records one run on a cluster that runs elsewhere and has served no earlier run. Its faults
// come from outside until faultsEnded is closed. After a failure in the run it returns the history so
// far together with the error.
func RunAttached(ctx context.Context, clusterDirectory string, options Options, faultsEnded <-chan struct{}) (*history.History, error) {
	r := newRecorder(options, &cluster{directory: clusterDirectory})
	statusFile, err := os.Create(filepath.Join(options.OutputDirectory, "status.jsonl"))
	if err != nil {
		return nil, err
	}
	defer statusFile.Close()
	if err := r.createActors(ctx); err != nil {
		return nil, err
	}
	fmt.Fprintf(os.Stderr, "the load starts at %s\n", r.getTime())
	var sampler sync.WaitGroup
	var statusErr error
	statusContext, stopSampler := context.WithCancel(ctx)
	sampler.Go(func() { statusErr = r.logStatuses(statusContext, json.NewEncoder(statusFile)) })
	err = r.runLoad(ctx, func(ctx context.Context) (err error) {
		for index := range r.removedGrantees {
			time.Sleep(removalInterval)
			err = errors.Join(err, r.removeAccess(ctx, index))
		}
		event := history.Event{Kind: history.KindFault, Target: "overload two hosts", Start: r.getTime()}
		var overloadErr error
		event.Count, overloadErr = r.overloadHosts(ctx)
		r.record(&event, overloadErr, nil)
		<-faultsEnded
		event = history.Event{Kind: history.KindFault, Target: "every replica serves again", Start: r.getTime(), Count: memberCount}
		recoveryErr := r.waitUntilServing(ctx)
		r.record(&event, recoveryErr, nil)
		return errors.Join(err, recoveryErr)
	})
	stopSampler()
	sampler.Wait()
	err = errors.Join(err, statusErr, r.addReceiptFiles(ctx))
	recorded, historyErr := r.buildHistory()
	return recorded, errors.Join(err, historyErr)
}

// logStatuses writes the replicas' reports and the hosts' counters until ctx ends. They are not checked,
// but show which member was the primary at a fault, and which code paths the run reached.
func (r *recorder) logStatuses(ctx context.Context, output *json.Encoder) error {
	for sleepUnlessDone(ctx, statusInterval) {
		sample := struct {
			Time   time.Time
			Status client.ClusterStatus
			Hosts  []client.Statistics
		}{Time: time.Now()}
		sample.Status, _ = r.operators[1].GetStatus(ctx) // An error leaves no members.
		for _, host := range r.hosts {
			sample.Hosts = append(sample.Hosts, host.GetStatistics())
		}
		if err := output.Encode(sample); err != nil {
			return err
		}
	}
	return nil
}
