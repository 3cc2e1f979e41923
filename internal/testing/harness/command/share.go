package command

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"
)

// AddStartTimeFlag adds --start-time, which all machines of one run share.
func AddStartTimeFlag(command *cobra.Command, startTime *time.Time) {
	command.Flags().Func("start-time", "on separate machines: the start of the first phase, as an RFC 3339 `time`", func(text string) (err error) {
		*startTime, err = time.Parse(time.RFC3339, text)
		return err
	})
}

func (f *runFlags) addShareFlags(command *cobra.Command) {
	command.Flags().IntVar(&f.Share.Machine, "machine", 0, "on separate machines: this generator's `index`, from 0")
	command.Flags().IntVar(&f.Share.MachineCount, "machine-count", 0, "on separate machines: the number of generators")
	AddStartTimeFlag(command, &f.Share.StartTime)
}

func (f *runFlags) checkShare() error {
	switch share := f.Share; {
	case share.Machine == 0 && share.MachineCount == 0 && share.StartTime.IsZero():
		return nil
	case share.Machine < 0 || share.Machine >= share.MachineCount || share.MachineCount > math.MaxUint16:
		return fmt.Errorf("--machine is %d and --machine-count is %d, expected 0 <= machine < count <= %d", share.Machine, share.MachineCount, math.MaxUint16)
	case time.Until(share.StartTime) <= 0:
		return errors.New("--machine-count requires a --start-time in the future")
	case f.HistoryPath == "":
		return errors.New("--machine-count requires --history, because only the merged histories can be checked")
	case f.ReplicaCores != 0:
		return errors.New("--machine-count excludes --replica-cores, because a generator starts no replica")
	}
	return f.Workload.CheckSeparateMachines()
}
