"""Fault schedules and churn, shared by the simulator and the launcher."""
