"""Imported only by the fork server, so that every node of a cluster runs IrregularTask."""

from cluster.irregular_task import IrregularTask

from gradcode.tasks import registry

registry.ForecastTask = IrregularTask
