// Command record loads a cluster and writes history.json. It starts a loopback cluster and applies the
// faults itself, unless --cluster names a running one. Then SIGUSR1 announces the end of the faults.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/rivenmoor/heptad/independent/history"
	"github.com/rivenmoor/heptad/independent/recorder"
)

func main() {
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "record:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	binaryDirectory := flag.String("binary-directory", "bin", "the `directory` that holds heptad and heptad-harness")
	clusterDirectory := flag.String("cluster", "", "the `directory` with orgN/client.toml of seven running companies, whose faults come from outside")
	var options recorder.Options
	flag.StringVar(&options.OutputDirectory, "output-directory", "", "an empty `directory` for the cluster and history.json")
	flag.Uint64Var(&options.Seed, "seed", rand.Uint64(), "selects the requests and the targets of faults")
	flag.IntVar(&options.WorkerCount, "worker-count", recorder.MinWorkerCount, "the `number` of workloads that send requests throughout")
	flag.Parse()
	if options.OutputDirectory == "" {
		return errors.New("--output-directory is required")
	}
	if options.WorkerCount < recorder.MinWorkerCount {
		return fmt.Errorf("--worker-count is %d, expected at least %d", options.WorkerCount, recorder.MinWorkerCount)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	fmt.Fprintf(os.Stderr, "seed=%d output_directory=%s\n", options.Seed, options.OutputDirectory)
	var recorded *history.History
	var err error
	if *clusterDirectory == "" {
		recorded, err = recorder.Run(ctx, *binaryDirectory, options)
	} else {
		faultContext, stopNotifying := signal.NotifyContext(ctx, syscall.SIGUSR1)
		defer stopNotifying()
		recorded, err = recorder.RunAttached(ctx, *clusterDirectory, options, faultContext.Done())
	}
	if recorded == nil {
		return err
	}
	return errors.Join(err, recorded.Save(filepath.Join(options.OutputDirectory, "history.json")))
}
