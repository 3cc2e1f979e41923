// Command check prints a verdict on each promise for a history file, and confirms on corrupted
// copies of that history that each check can fail. It exits with 1 unless all of that succeeds.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"sync"

	"github.com/rivenmoor/heptad/independent/checker"
	"github.com/rivenmoor/heptad/independent/history"
)

const maxPrintedViolationCount = 5

func main() {
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "check:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	clockError := flag.Duration("clock-error", 0, "bounds the error of the times in FAULT_FILE against the recorder's clock")
	flag.Parse()
	arguments := flag.Args()
	if len(arguments) == 0 || len(arguments) > 2 {
		return errors.New("usage: check [--clock-error DURATION] HISTORY_FILE [FAULT_FILE]")
	}
	recorded, err := history.Load(arguments[0])
	if err != nil {
		return err
	}
	if len(arguments) == 2 {
		if err := recorded.AddFaultFile(arguments[1], *clockError); err != nil {
			return err
		}
	}
	historyChecker, err := checker.New(recorded)
	if err != nil {
		return err
	}
	counts := map[string]int{}
	for _, event := range recorded.Events {
		counts[event.Kind+"."+event.Outcome]++
	}
	fmt.Printf("seed=%d events=%v\n%-56s %-7s %12s %11s\n", recorded.Seed, counts, "Promise", "Verdict", "Observations", "Corruptions")
	verdicts, corruptionVerdicts := make([]checker.Verdict, len(checker.Promises)), make([]checker.Verdict, len(checker.Promises))
	var checks sync.WaitGroup
	for index, promise := range checker.Promises {
		checks.Go(func() {
			if verdicts[index] = historyChecker.CheckPromise(promise); len(verdicts[index].Violations) == 0 {
				corruptionVerdicts[index] = historyChecker.CheckCorruptions(promise)
			}
		})
	}
	checks.Wait()
	failedCount := 0
	for promiseIndex, promise := range checker.Promises {
		verdict, corruptions, label := verdicts[promiseIndex], corruptionVerdicts[promiseIndex], "held"
		failures := append(verdict.Violations, corruptions.Violations...)
		if len(failures) > 0 {
			failedCount, label = failedCount+1, "FAILED"
		}
		fmt.Printf("%-56s %-7s %12d %6d of %d\n", promise.Name, label, verdict.CheckedCount, corruptions.CheckedCount-len(corruptions.Violations), corruptions.CheckedCount)
		for index, failure := range failures[:min(len(failures), maxPrintedViolationCount)] {
			fmt.Printf("    %d of %d: %s\n", index+1, len(failures), failure)
		}
	}
	if failedCount > 0 {
		return fmt.Errorf("%d of %d checks failed", failedCount, len(checker.Promises))
	}
	return nil
}
