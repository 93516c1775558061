package workload

// IsFiltered reports whether a device follows only some jobs.
func (g *Group) IsFiltered(deviceIndex int) bool {
	return g.DeviceCount-g.FilteredDeviceCount <= deviceIndex && deviceIndex < g.DeviceCount
}

// ListFollowedJobs returns the jobs of a filtered device.
func (g *Group) ListFollowedJobs(deviceIndex int) (jobs []int) {
	for job := deviceIndex % g.JobStride; job < g.JobCount; job += g.JobStride {
		jobs = append(jobs, job)
	}
	return jobs
}

// assignJob replaces the job of a filtered writer with a neighbor that it follows.
func (g *Group) assignJob(job, writer int) int {
	if !g.IsFiltered(writer) {
		return job
	}
	return job - job%g.JobStride + writer%g.JobStride
}

// GetJobTopic returns the topic or conflict key of a job in a group with filtered devices.
func (s *Store) GetJobTopic(jobIndex int) string { return "job/" + s.GetJobID(jobIndex) }

func (g *Group) readFilterKeys(o object) {
	g.FilteredDeviceCount = o.getOptional("filtered_device_count", 0).readInteger(0, g.DeviceCount-1)
	if g.JobStride = o.getOptional("job_stride", 1).readInteger(1, g.JobCount); g.FilteredDeviceCount == 0 {
		return
	}
	o.check(g.JobCount%max(g.JobStride, 1) == 0, "job_count is not a multiple of job_stride")
	o.check(len(g.OfflineRules) == 0, "filtered_device_count excludes offline")
	for _, rule := range g.ReaderRules {
		o.check(rule.Network != nil || !g.IsFiltered(rule.FirstDevice+rule.ReaderCount-1), "a reader uses a filtered device")
	}
}
